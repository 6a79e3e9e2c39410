package crpc

// #include <crpc/crpc_c.h>
import "C"

import "sync"

// A sessionGroup owns the C sessions that close together: one session, and the retrying sessions that submit
// to it. Calls in progress need no C session, so closing frees them at once.
type sessionGroup struct {
	table *sessionTable
	// A goroutine that uses one of the C sessions holds this for reading.
	mutex sync.RWMutex
	// The function that frees each C session. The map is empty once the group is closed.
	destructors map[*C.crpc_session]func()
}

// lockIfOpen takes the read lock, unless it returns false.
func (group *sessionGroup) lockIfOpen() bool {
	group.mutex.RLock()
	if len(group.destructors) == 0 {
		group.mutex.RUnlock()
		return false
	}
	return true
}

// freeSession is the finalizer of a session that may not have been closed.
func (group *sessionGroup) freeSession(handle *C.crpc_session) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if destroy := group.destructors[handle]; destroy != nil {
		destroy()
		delete(group.destructors, handle)
		if len(group.destructors) == 0 {
			group.table.removeGroup(group)
		}
	}
}

func (group *sessionGroup) closeSessions() (firstError error) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for handle, destroy := range group.destructors {
		if err := takeError(C.crpc_session_close(handle)); firstError == nil {
			firstError = err
		}
		destroy()
	}
	group.destructors = nil
	group.table.removeGroup(group)
	return firstError
}

// A sessionTable has the open sessions of a client. It does not keep a Session from being finalized.
type sessionTable struct {
	mutex sync.Mutex
	// Nil once the client is closed.
	groups map[*sessionGroup]struct{}
}

// addGroup returns a new group that owns handle. If the client is closed, so is the group.
func (table *sessionTable) addGroup(handle *C.crpc_session, destroy func()) *sessionGroup {
	group := &sessionGroup{table: table, destructors: map[*C.crpc_session]func(){handle: destroy}}
	table.mutex.Lock()
	isOpen := table.groups != nil
	if isOpen {
		table.groups[group] = struct{}{}
	}
	table.mutex.Unlock()
	if !isOpen {
		group.freeSession(handle)
	}
	return group
}

func (table *sessionTable) removeGroup(group *sessionGroup) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	delete(table.groups, group)
}

func (table *sessionTable) closeGroups() {
	table.mutex.Lock()
	groups := table.groups
	table.groups = nil
	table.mutex.Unlock()
	for group := range groups {
		// The destruction of the client ends the calls of a session that could not be closed.
		_ = group.closeSessions()
	}
}
