package testnet

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"kestrel.example/skein/lab/impair"
)

const (
	device = "tun0"

	// deviceQueue, in packets, holds seconds of a phone's traffic, so that a late forwarder adds no loss.
	deviceQueue = 20_000
)

// namespace is a network namespace whose only way out is one TUN device. It has no name, so it ends
// with the last process that holds it and nothing is left to clean up.
type namespace struct {
	handle netns.NsHandle
	tun    int // non-blocking; one IP packet a read or write
}

func newNamespace(addr netip.Addr) (namespace, error) {
	n := namespace{handle: netns.None(), tun: -1}
	err := onBorrowedThread(func() (err error) {
		if n.handle, err = netns.New(); err != nil {
			return fmt.Errorf("making a network namespace, which needs root: %w", err)
		}
		if n.tun, err = openTUN(); err != nil {
			return fmt.Errorf("making a TUN device: %w", err)
		}
		return configure(addr)
	})
	if err != nil {
		n.close()
	}
	return n, err
}

// openTUN asks for no offloads. The kernel then cuts TCP's large segments to the MTU before the
// device, so loss is drawn for each real packet.
func openTUN() (int, error) {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return -1, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	return fd, unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
}

// configure gives the device its address, and a route to all hosts on which TCP uses BBR.
func configure(addr netip.Addr) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	hosts := &net.IPNet{IP: subnet.Addr().AsSlice(), Mask: net.CIDRMask(subnet.Bits(), 32)}
	err = errors.Join(
		netlink.LinkSetMTU(link, impair.MaxPacket),
		netlink.LinkSetTxQLen(link, deviceQueue),
		netlink.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(addr.AsSlice())}),
		netlink.LinkSetUp(link),
	)
	if err != nil {
		return fmt.Errorf("setting up %s: %w", addr, err)
	}
	if err := netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: hosts, Congctl: "bbr"}); err != nil {
		return fmt.Errorf("adding a route with BBR, which needs the kernel's tcp_bbr: %w", err)
	}
	return nil
}

// do runs f inside the namespace. Sockets that f opens, and processes that it starts, stay there.
func (n namespace) do(f func() error) error {
	return onBorrowedThread(func() error {
		if err := netns.Set(n.handle); err != nil {
			return err
		}
		return f()
	})
}

// overflows counts the packets that the device dropped because the forwarder did not read them.
func (n namespace) overflows() (count uint64, err error) {
	err = n.do(func() error {
		link, err := netlink.LinkByName(device)
		if err == nil {
			count = link.Attrs().Statistics.TxDropped
		}
		return err
	})
	return count, err
}

func (n namespace) close() {
	_ = unix.Close(n.tun)
	_ = n.handle.Close()
}

// onBorrowedThread runs f on a thread whose namespace f may change. The thread is put back and kept,
// because a child's parent-death signal fires when the thread that started it ends.
func onBorrowedThread(f func() error) error {
	runtime.LockOSThread()
	home, err := netns.Get()
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer func() { _ = home.Close() }()
	err = f()
	if back := netns.Set(home); back != nil {
		return errors.Join(err, back) // still locked, so that no other goroutine runs in the wrong namespace
	}
	runtime.UnlockOSThread()
	return err
}
