// Package timer is a timer that one goroutine waits on.
//
// Each of the runtime's own timers also wakes its monitor thread, which then polls until the process is idle
// again. On Linux this one is a file that the poller watches, so a ring costs one thread switch and not five.
package timer
