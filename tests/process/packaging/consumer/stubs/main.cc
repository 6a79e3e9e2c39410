#include <crpc/method_id.h>

#include "stubs/echo.crpc.h"

int main() { return EchoService::kEchoText.id == crpc::derive_method_id("Echo/EchoText") ? 0 : 1; }
