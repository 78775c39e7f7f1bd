// Command skein runs a Skein node, a chat in the terminal, an introducer or a keeper.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"kestrel.example/skein/frugal"
	"kestrel.example/skein/internal/app/chat"
	"kestrel.example/skein/internal/app/metrics"
	"kestrel.example/skein/internal/logqueue"
)

type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Chat       chatCommand       `cmd:"" help:"Chat in this terminal, or through pipes."`
	Node       nodeCommand       `cmd:"" help:"Run a node with an HTTP API and a chat page."`
	Status     statusCommand     `cmd:"" help:"Show how a running node and its channels are doing."`
	Backup     backupCommand     `cmd:"" help:"Copy a running node's folder into a tar file."`
	NewDevice  newDeviceCommand  `cmd:"" help:"Make a copy of a node's folder a device of its own."`
	Introducer introducerCommand `cmd:"" help:"Run a public node that helps members behind NAT to meet."`
	Keeper     keeperCommand     `cmd:"" help:"Run a server that holds channels for phones that sleep."`
	Fleet      fleetCommand      `cmd:"" help:"Make and change a fleet of keepers."`
	Signer     signerCommand     `cmd:"" help:"Run a server that presigns S3 URLs for attachments."`
}

func main() {
	frugal.Slacken()
	frugal.Apply()
	config, _ := os.UserConfigDir() // without a home, the folders go under the current one
	parser := kong.Must(&commands{},
		kong.Name("skein"),
		kong.Description("Peer-to-peer group chat: every member gets every message once, and no reply before its question."),
		kong.Vars{"folders": filepath.Join(config, "skein"), "user": os.Getenv("USER"), "version": "skein " + metrics.Version()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, WrapUpperBound: 100}),
	)
	args := os.Args[1:]
	if len(args) == 0 || args[0] == "help" {
		args = append(args[min(1, len(args)):], "--help")
	}
	for _, arg := range args {
		if !utf8.ValidString(arg) { // the parser would replace the bytes
			parser.Fatalf("%q is not UTF-8 text", arg)
		}
	}
	command, err := parser.Parse(args)
	parser.FatalIfErrorf(err)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	command.BindTo(ctx, (*context.Context)(nil))
	if err := command.Run(); err != nil {
		stop() // so that a signal ends the process even if this write stalls
		fmt.Fprintln(os.Stderr, "skein:", chat.Printable(err.Error()))
		os.Exit(1)
	}
}

// serviceFlags are those of the commands that run unattended.
type serviceFlags struct {
	Metrics   string     `placeholder:"HOST:PORT" help:"Serve Prometheus metrics at /metrics, and /healthz, on this address, with no token."`
	LogLevel  slog.Level `default:"info" placeholder:"LEVEL" help:"Log at this level and above: debug (which adds links, carriers, catch-ups and long waits), info (the default), warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"Write the log, to standard error, as text or json."`
}

// announce prints that a service is ready, after what it has logged so far. It does not wait, since the output may be full.
func announce(text string, flushLog func()) {
	go func() {
		flushLog()
		fmt.Println(text)
	}()
}

// startLog sets the default logger, and returns the one behind its queue. Whatever reads the process's output
// may then stall or exit, at the cost of lines of the log alone.
func (f serviceFlags) startLog() (direct *slog.Logger, flush func()) {
	signal.Ignore(syscall.SIGPIPE)
	options := &slog.HandlerOptions{Level: f.LogLevel}
	direct = slog.New(slog.NewTextHandler(os.Stderr, options))
	if f.LogFormat == "json" {
		direct = slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	queued, flush := logqueue.New(direct)
	slog.SetDefault(queued)
	return direct, flush
}
