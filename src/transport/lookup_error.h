#pragma once

#include "crpc/types.h"

namespace crpc::detail {

/// A well-formed address whose host name does not resolve now.
class LookupError : public Error {
 public:
  using Error::Error;
};

}  // namespace crpc::detail
