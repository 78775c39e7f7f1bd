package main

import "kestrel.example/skein"

type newDeviceCommand struct {
	Dir string `required:"" type:"path" placeholder:"DIR" help:"The copy, on which no node is running."`
}

func (*newDeviceCommand) Help() string {
	return `Run this before the first start of a copy that is to run beside its original. Without it the two count as one device, and share their idempotency keys.

    mkdir -m 700 NEW && tar -xf skein.tar -C NEW && skein new-device --dir NEW && skein node --dir NEW`
}

func (c *newDeviceCommand) Run() error { return skein.NewDevice(c.Dir) }
