//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
)

const largestPacket, udpHeader = 1232, 8 // bytes; the documented limit leaves out the header

// Every UDP packet in the namespace passes these rules, whichever pair of nodes it is between.
const ruleset = `
table ip audit {
	counter sent {
	}
	counter oversize {
	}
	counter lost {
	}
	chain fault {
	}
	chain input {
		type filter hook input priority 0
		udp length > %d counter name oversize
		meta l4proto udp counter name sent jump fault
		meta l4proto udp numgen random mod 100 < %d counter name lost drop
	}
}
`

func command(input, name string, args ...string) error {
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

// openNetwork brings up the loopback device of a new namespace, with loss.
func openNetwork(lossPercent int) error {
	if err := command("", "ip", "link", "set", "lo", "up"); err != nil {
		return err
	}
	return command(fmt.Sprintf(ruleset, largestPacket+udpHeader, lossPercent), "nft", "-f", "-")
}

// drop replaces the fault's rules, in one step. With none it heals the network.
func drop(matches ...string) error {
	script := "flush chain ip audit fault\n"
	for _, match := range matches {
		script += "add rule ip audit fault " + match + " drop\n"
	}
	return command(script, "nft", "-f", "-")
}

// countPackets reads the counters of the ruleset.
func countPackets() (map[string]int, error) {
	out, err := exec.Command("nft", "--json", "list", "counters").Output()
	if err != nil {
		return nil, err
	}
	var list struct {
		Nftables []struct {
			Counter *struct {
				Name    string
				Packets int
			}
		}
	}
	err = json.Unmarshal(out, &list)
	counts := map[string]int{}
	for _, item := range list.Nftables {
		if item.Counter != nil {
			counts[item.Counter.Name] = item.Counter.Packets
		}
	}
	return counts, err
}

func loopbackHost(member int) string { return fmt.Sprintf("127.1.%d.%d", member/200, 1+member%200) }

// addressSet is the members' addresses, as nftables writes a set.
func addressSet(g group) string {
	hosts := make([]string, len(g))
	for i, m := range g {
		hosts[i] = loopbackHost(m.index)
	}
	return "{" + strings.Join(hosts, ",") + "}"
}

func leaving(g group) string  { return fmt.Sprintf("ip saddr %[1]s ip daddr != %[1]s", addressSet(g)) }
func entering(g group) string { return fmt.Sprintf("ip saddr != %[1]s ip daddr %[1]s", addressSet(g)) }
