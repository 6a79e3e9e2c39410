#pragma once

#include <boost/intrusive/list.hpp>

namespace crpc::detail {

/// A base class that links an object into one IntrusiveList of the same `Tag`, and unlinks it on
/// destruction.
template <class Tag>
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>,
                                                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <class Element, class Tag>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::base_hook<ListHook<Tag>>,
                                             boost::intrusive::constant_time_size<false>>;

/// Does nothing if `element` is in no list.
template <class Tag>
void unlink_element(ListHook<Tag>& element) {
  element.unlink();
}

template <class Tag>
bool is_linked(const ListHook<Tag>& element) {
  return element.is_linked();
}

/// Inserts `element` after the last element whose rank is not lower than its own.
template <class List, class GetRank>
void insert_by_rank(List& list, typename List::reference element, GetRank get_rank) {
  auto position = list.end();
  while (position != list.begin() && get_rank(*std::prev(position)) < get_rank(element)) --position;
  list.insert(position, element);
}

}  // namespace crpc::detail
