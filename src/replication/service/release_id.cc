#include "replication/service/release_id.h"

#include <link.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <span>
#include <typeinfo>

#include "replication/service/checksum.h"

namespace crpc::replication::detail {
namespace {

struct ModuleSearch {
  std::uintptr_t address;
  std::uint64_t checksum;
};

/// For dl_iterate_phdr: extends the checksum by the read-only segments of the module that has the address.
int add_module_checksum(dl_phdr_info* module, std::size_t /*size*/, void* argument) {
  ModuleSearch& search = *static_cast<ModuleSearch*>(argument);
  const std::span segments(module->dlpi_phdr, module->dlpi_phnum);
  const auto has_address = [&](const auto& segment) {
    return segment.p_type == PT_LOAD &&
           search.address - module->dlpi_addr - segment.p_vaddr < segment.p_memsz;
  };
  if (std::ranges::none_of(segments, has_address)) return 0;
  for (const auto& segment : segments) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & (PF_R | PF_W)) != PF_R) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
    const auto* bytes = reinterpret_cast<const std::byte*>(module->dlpi_addr + segment.p_vaddr);
    search.checksum = extend_checksum(search.checksum, {bytes, segment.p_filesz});
  }
  return 1;
}

}  // namespace

std::uint64_t compute_release_id(const StateMachine& state_machine) {
  // A simulation starts thousands of replicas.
  static std::mutex mutex;
  static std::map<const std::type_info*, std::uint64_t> release_ids;
  const std::type_info& type = typeid(state_machine);
  const std::scoped_lock lock(mutex);
  if (const auto entry = release_ids.find(&type); entry != release_ids.end()) return entry->second;
  ModuleSearch search{reinterpret_cast<std::uintptr_t>(&type), extend_checksum(0, as_bytes(type.name()))};
  dl_iterate_phdr(add_module_checksum, &search);
  return release_ids[&type] = search.checksum;
}

}  // namespace crpc::replication::detail
