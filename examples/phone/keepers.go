package main

import (
	"fmt"

	"kestrel.example/skein/mobile"
)

// UseKeepers has a fleet store the channel. One member calls it, once.
func UseKeepers(channel *mobile.Channel, pass string) error {
	return channel.AttachFleet(pass, patience)
}

// WaitUntilKept returns once two keepers have a message on disk.
func WaitUntilKept(channel *mobile.Channel, id string) error {
	state, err := channel.Kept(id, patience)
	if err != nil {
		return err
	}
	if state.Value != "kept" {
		return fmt.Errorf("the message is only %s, so the node will go on sending it", state.Value)
	}
	return nil
}
