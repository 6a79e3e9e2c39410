package crpc

// #include <stdlib.h>
// #include <crpc/crpc_c.h>
import "C"

import (
	"errors"
	"runtime"
	"strings"
	"unsafe"
)

// An ownedHandle frees a C object once it is unreachable, so that no goroutine can use the object afterwards.
type ownedHandle[Object any] struct {
	pointer *Object
}

func ownHandle[Object any](pointer *Object, destroy func(*Object)) *ownedHandle[Object] {
	handle := &ownedHandle[Object]{pointer}
	runtime.SetFinalizer(handle, func(handle *ownedHandle[Object]) { destroy(handle.pointer) })
	return handle
}

// getPointer returns nil for a nil handle, which the C API reports. keepAlive must follow the last use.
func (handle *ownedHandle[Object]) getPointer() *Object {
	if handle == nil {
		return nil
	}
	return handle.pointer
}

func (handle *ownedHandle[Object]) keepAlive() { runtime.KeepAlive(handle) }

// takeError destroys nativeError, and returns its message as an error.
func takeError(nativeError *C.crpc_error) error {
	if nativeError == nil {
		return nil
	}
	defer C.crpc_error_destroy(nativeError)
	return errors.New("crpc: " + C.GoString(C.crpc_error_get_message(nativeError)))
}

// withCString refuses a text that C would truncate.
func withCString(text string, function func(*C.char) *C.crpc_error) error {
	if strings.IndexByte(text, 0) >= 0 {
		return errors.New("crpc: a text argument contains a NUL character")
	}
	nativeText := C.CString(text)
	defer C.free(unsafe.Pointer(nativeText))
	return takeError(function(nativeText))
}

// getBytePointer returns no unsafe.Pointer, because cgo searches the whole allocation behind a `void*` argument
// and panics if that has a Go pointer. A C function that takes bytes needs a wrapper with `const char*`.
func getBytePointer(bytes []byte) *C.char {
	if len(bytes) == 0 {
		return nil
	}
	return (*C.char)(unsafe.Pointer(&bytes[0]))
}
