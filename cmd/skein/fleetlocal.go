package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

type fleetLocalCommand struct {
	fleetFolder
	Keepers int            `default:"3" placeholder:"N" help:"How many keepers a new fleet has (default: ${default})."`
	Listen  netip.AddrPort `default:"127.0.0.1:7400" placeholder:"IP:PORT" help:"The introducer's address (default: ${default}). A new fleet's keepers take the ports after it."`

	pushFlags
	webFlags
}

func (*fleetLocalCommand) Help() string {
	return `It prints a pass, and writes it to DIR/pass. The other fleet commands work on DIR while it runs.`
}

func (c *fleetLocalCommand) Run(ctx context.Context) (err error) {
	log, flushLog := serviceFlags{}.startLog()
	defer flushLog()
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(c.Listen))
	if err != nil {
		return err
	}
	defer conn.Close()
	if !c.exists() {
		if err := c.create(); err != nil {
			return err
		}
	}
	pass, err := c.pass(fleet.Admission{Account: "local"})
	if err != nil {
		return err
	}
	gateway, err := c.gateway()
	if err != nil {
		return err
	}
	folders, err := os.ReadDir(c.folder(""))
	if err != nil {
		return err
	}
	for _, dir := range folders {
		keeper, opening := skein.OpenKeeper(c.folder(dir.Name()), skein.Options{Logger: log}, skein.KeeperOptions{List: pass.String(), PushGateway: gateway})
		if opening != nil {
			return opening
		}
		defer func() { err = errors.Join(err, keeper.Close()) }()
	}
	if err := writeSetting(c.Dir, "pass", pass.String()+"\n"); err != nil {
		return err
	}
	link, stopWeb, err := c.serveWeb(conn.LocalAddr(), pass.String())
	if err != nil {
		return err
	}
	defer stopWeb()
	announce(pass.String()+link, flushLog)
	return skein.ServeIntroducer(ctx, conn)
}

func (c *fleetLocalCommand) folder(keeper any) string {
	return filepath.Join(c.Dir, "keepers", fmt.Sprint(keeper))
}

func (c *fleetLocalCommand) create() error {
	if c.Keepers < fleet.Seats || c.Keepers > fleet.MaxKeepers {
		return fmt.Errorf("--keepers: want %d to %d", fleet.Seats, fleet.MaxKeepers)
	}
	if c.Listen.Addr().IsUnspecified() || c.Listen.Port() == 0 || int(c.Listen.Port())+c.Keepers > math.MaxUint16 {
		return errors.New("--listen: want the address of one interface, and a port with room for the keepers after it")
	}
	keepers := make([]fleet.Keeper, c.Keepers)
	for i := range keepers {
		key, err := skein.InitKeeper(c.folder(i + 1))
		if err != nil {
			return err
		}
		keepers[i] = fleet.Keeper{Key: wire.KeyOf(key), Addr: netip.AddrPortFrom(c.Listen.Addr(), c.Listen.Port()+uint16(i+1))}
	}
	return c.found(keepers)
}
