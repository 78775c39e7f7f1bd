package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"kestrel.example/skein"
	"kestrel.example/skein/internal/app/metrics"
)

type introducerCommand struct {
	Listen string `default:":7400" placeholder:"HOST:PORT" help:"The UDP address to answer on (default: ${default})."`
	tunnelFlags
	serviceFlags
}

func (*introducerCommand) Help() string {
	return `An introducer holds no secret and stores nothing. Name it when you create a channel:

    skein chat --introducer HOST:7400`
}

func (c *introducerCommand) Run(ctx context.Context) error {
	_, flushLog := c.startLog()
	defer flushLog()
	conn, err := net.ListenPacket("udp", c.Listen)
	if err != nil {
		return err
	}
	introducer := skein.NewIntroducer(conn.(*net.UDPConn))
	tunnels, stopTunnels, err := c.serveTunnel(nil, "")
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	defer stopTunnels()
	stopMetrics, err := c.serveMetrics(metrics.Introducer(introducer, tunnels), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintln(w, `{"status":"ok"}`) // it has no state that could fail
	}))
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	defer stopMetrics()
	slog.Info("introducer started", "listen", conn.LocalAddr())
	defer slog.Info("introducer stopped")
	announce(conn.LocalAddr().String(), flushLog)
	return introducer.Serve(ctx)
}
