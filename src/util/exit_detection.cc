#include "util/exit_detection.h"

#include <unwind.h>

#include <cstdint>
#include <cstdlib>

namespace crpc::detail {

// The destructor of a thread_local object could set a flag instead, but see get_thread_object.
bool is_current_thread_exiting() {
  bool is_exiting = false;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* result) -> _Unwind_Reason_Code {
        if (_Unwind_GetRegionStart(frame) != reinterpret_cast<std::uintptr_t>(&std::exit))
          return _URC_NO_REASON;
        *static_cast<bool*>(result) = true;
        return _URC_END_OF_STACK;
      },
      &is_exiting);
  return is_exiting;
}

}  // namespace crpc::detail
