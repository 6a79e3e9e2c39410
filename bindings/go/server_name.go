package crpc

// #include <stdlib.h>
// #include <crpc/crpc_c.h>
import "C"

import (
	"errors"
	"strings"
	"unsafe"
)

// A MutableServerName is a list of the addresses of one service, which can be replaced while sessions use it.
type MutableServerName struct {
	handle *ownedHandle[C.crpc_mutable_server_name]
}

// NewMutableServerName takes addresses such as "10.0.0.1:7400". It resolves a host name once.
func NewMutableServerName(addresses ...string) (*MutableServerName, error) {
	var pointer *C.crpc_mutable_server_name
	err := withAddresses(addresses, func(texts **C.char, count C.size_t) *C.crpc_error {
		return C.crpc_mutable_server_name_create(texts, count, &pointer)
	})
	if err != nil {
		return nil, err
	}
	destroy := func(pointer *C.crpc_mutable_server_name) { C.crpc_mutable_server_name_destroy(pointer) }
	return &MutableServerName{ownHandle(pointer, destroy)}, nil
}

// SetAddresses replaces the list. Transmitted calls stay with their server.
func (name *MutableServerName) SetAddresses(addresses ...string) error {
	defer name.handle.keepAlive()
	return withAddresses(addresses, func(texts **C.char, count C.size_t) *C.crpc_error {
		return C.crpc_mutable_server_name_set_addresses(name.handle.getPointer(), texts, count)
	})
}

// OpenSessionToName is OpenSession for a list of addresses.
func (client *Client) OpenSessionToName(name *MutableServerName, options SessionOptions) (*Session, error) {
	defer name.handle.keepAlive()
	return client.openSession(options, func(client *C.crpc_client, options *C.crpc_session_options, handle **C.crpc_session) error {
		return takeError(C.crpc_client_open_session_to_name(client, name.handle.getPointer(), options, handle))
	})
}

func withAddresses(addresses []string, function func(**C.char, C.size_t) *C.crpc_error) error {
	texts := make([]*C.char, len(addresses)+1)
	for index, address := range addresses {
		if strings.IndexByte(address, 0) >= 0 {
			return errors.New("crpc: an address contains a NUL character")
		}
		texts[index] = C.CString(address)
		defer C.free(unsafe.Pointer(texts[index]))
	}
	return takeError(function(&texts[0], C.size_t(len(addresses))))
}
