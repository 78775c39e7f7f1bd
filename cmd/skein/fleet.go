package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"kestrel.example/skein/internal/app/chat"
	"kestrel.example/skein/internal/app/operator"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/proto/keeper/replica"
)

type fleetCommand struct {
	Local      fleetLocalCommand   `cmd:"" help:"Run a fleet and an introducer in one process, for development."`
	New        fleetNewCommand     `cmd:"" help:"Make a fleet's key and its first list."`
	Pass       fleetPassCommand    `cmd:"" help:"Print a pass, with which an app has its channels kept."`
	Vapid      fleetVapidCommand   `cmd:"" help:"Print the public key with which devices subscribe at their own push services. The first call makes the key."`
	Status     fleetStatusCommand  `cmd:"" help:"Show how each keeper is doing."`
	Add        fleetAddCommand     `cmd:"" help:"Give a keeper that is running its share of the channels."`
	Drain      fleetDrainCommand   `cmd:"" help:"Move a keeper's channels to the others."`
	Remove     fleetRemoveCommand  `cmd:"" help:"Take a drained keeper off the list."`
	Replace    fleetReplaceCommand `cmd:"" help:"Put a keeper that is running in the place of another, which may be dead."`
	Set        fleetSetCommand     `cmd:"" help:"Set each channel's quota and retention."`
	Revoke     fleetRevokeCommand  `cmd:"" help:"Take no more from an account."`
	AcceptLoss fleetAcceptCommand  `cmd:"" help:"Go on with what is left, where two of three keepers are lost or damage cannot be mended."`
}

type fleetNewCommand struct {
	fleetFolder
	Keepers []keeperArg `arg:"" help:"Three or more of KEY@IP:PORT. Each three in a row share channels, so they should not fail together."`
}

func (c *fleetNewCommand) Run() error {
	var keepers []fleet.Keeper
	for _, k := range c.Keepers {
		keepers = append(keepers, fleet.Keeper(k))
	}
	err := c.found(keepers)
	if err == nil {
		fmt.Fprintf(os.Stderr, "Start each keeper with a copy of %s. The first start needs them all.\n", filepath.Join(c.Dir, listFile))
	}
	return err
}

type fleetPassCommand struct {
	fleetFolder
	Account  string        `required:"" placeholder:"NAME" help:"Who shares the limits. It can be revoked."`
	Channels int64         `placeholder:"N" help:"The most channels that the account may have on one keeper."`
	Bytes    size          `placeholder:"BYTES" help:"The most that the account may store on one keeper, such as 5GB."`
	Expires  time.Duration `placeholder:"DURATION" help:"Admit no new channels after this time, such as 720h."`
}

func (c *fleetPassCommand) Run() error {
	admission := fleet.Admission{Account: c.Account, Channels: c.Channels, Bytes: int64(c.Bytes)}
	if c.Expires != 0 {
		admission.Expires = time.Now().Add(c.Expires)
	}
	pass, err := c.pass(admission)
	if err == nil {
		_, err = fmt.Println(pass)
	}
	return err
}

type fleetStatusCommand struct {
	fleetFolder
	JSON bool `name:"json" help:"Print one JSON object, with each account's use, instead of a table."`
}

func (c *fleetStatusCommand) Run(ctx context.Context) error {
	key, list, err := c.load()
	if err != nil {
		return err
	}
	list, reports, err := operator.AskAll(ctx, key, list, replica.StatusRequest())
	if err != nil {
		return err
	}
	return c.print(ctx, key, list, reports)
}

type fleetAcceptCommand struct {
	fleetStatusCommand
	Wait time.Duration `default:"2m" placeholder:"DURATION" help:"Fail if a keeper is still mending after this time (default: ${default})."`
}

func (c *fleetAcceptCommand) Run(ctx context.Context) error {
	key, list, err := c.load()
	if err != nil {
		return err
	}
	list, reports, err := operator.AcceptLoss(ctx, key, list, c.Wait)
	if err != nil {
		return err
	}
	return errors.Join(c.print(ctx, key, list, reports), operator.CheckAccepted(reports))
}

func (c *fleetStatusCommand) print(ctx context.Context, key ed25519.PrivateKey, list *fleet.List, reports []operator.Report) error {
	if c.JSON {
		if err := operator.AddAccounts(ctx, key, list, reports); err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(map[string]any{"list": list.Number, "policy": list.Policy, "keepers": reports})
	}
	w, p := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0), list.Policy
	fmt.Fprintf(w, "list %d: channel-bytes %d, retain-bytes %d, retain-age %v, revoked %q\n\n", list.Number, p.ChannelBytes, p.RetainBytes, p.RetainAge, p.Revoked)
	fmt.Fprintln(w, "KEEPER\tLIST\tREADY\tCHANNELS\tFULL\tMB\tSTATE")
	var losses string
	for _, r := range reports {
		fmt.Fprintf(w, "%s@%v\t", r.Key, r.Addr)
		if s := r.Status; s == nil {
			fmt.Fprint(w, "\t\t\t\t\t")
		} else {
			fmt.Fprintf(w, "%d\t%d/%d\t%d\t%d\t%.1f\t", s.List, s.Ready, s.Seats, s.Channels, s.Full, float64(s.Bytes)/1e6)
			for _, loss := range s.Losses {
				losses += fmt.Sprintf("\n%v: a possible loss in %d seats was accepted at %s", r.Addr, loss.Shards, loss.At.Format(time.RFC3339))
			}
		}
		fmt.Fprintln(w, chat.Printable(operator.Describe(r.Status)))
	}
	fmt.Fprintln(w, losses)
	return w.Flush()
}

type fleetAddCommand struct {
	fleetChange
	Keeper keeperArg `arg:"" help:"KEY@IP:PORT"`
}

func (c *fleetAddCommand) Run(ctx context.Context) error {
	return c.change(ctx, func(next *fleet.List) error {
		next.Add(fleet.Keeper(c.Keeper))
		return nil
	})
}

type fleetDrainCommand struct {
	fleetChange
	Key keyArg `arg:"" help:"The keeper's key."`
}

func (c *fleetDrainCommand) Run(ctx context.Context) error {
	return c.change(ctx, func(next *fleet.List) error { return next.Drain(wire.Key(c.Key)) })
}

type fleetRemoveCommand struct{ fleetDrainCommand }

func (c *fleetRemoveCommand) Run(ctx context.Context) error {
	return c.change(ctx, func(next *fleet.List) error { return next.Remove(wire.Key(c.Key)) })
}

type fleetReplaceCommand struct {
	fleetDrainCommand
	Successor keeperArg `arg:"" help:"KEY@IP:PORT. With the same key, only the address changes."`
}

func (c *fleetReplaceCommand) Run(ctx context.Context) error {
	return c.change(ctx, func(next *fleet.List) error { return next.Replace(wire.Key(c.Key), fleet.Keeper(c.Successor)) })
}

type fleetSetCommand struct {
	fleetChange
	ChannelBytes *size          `placeholder:"BYTES" help:"The size at which a channel takes no more, such as 100MB. 0 is no limit, here and below."`
	RetainBytes  *size          `placeholder:"BYTES" help:"Remove a channel's oldest messages beyond this size."`
	RetainAge    *time.Duration `placeholder:"DURATION" help:"Remove messages of this age, such as 720h."`
}

func (c *fleetSetCommand) Run(ctx context.Context) error {
	if c.ChannelBytes == nil && c.RetainBytes == nil && c.RetainAge == nil {
		return errors.New("give --channel-bytes, --retain-bytes or --retain-age")
	}
	return c.change(ctx, func(next *fleet.List) error {
		setIfGiven(&next.Policy.ChannelBytes, (*int64)(c.ChannelBytes))
		setIfGiven(&next.Policy.RetainBytes, (*int64)(c.RetainBytes))
		setIfGiven(&next.Policy.RetainAge, c.RetainAge)
		return nil
	})
}

func setIfGiven[T any](setting, flag *T) {
	if flag != nil {
		*setting = *flag
	}
}

type fleetRevokeCommand struct {
	fleetChange
	Account string `arg:"" help:"The account's name."`
	Undo    bool   `help:"Let it store again."`
}

func (c *fleetRevokeCommand) Run(ctx context.Context) error {
	return c.change(ctx, func(next *fleet.List) error {
		if next.Policy.Revoked = slices.DeleteFunc(next.Policy.Revoked, func(name string) bool { return name == c.Account }); !c.Undo {
			next.Policy.Revoked = append(next.Policy.Revoked, c.Account)
		}
		return nil
	})
}
