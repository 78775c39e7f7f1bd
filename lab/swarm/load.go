package swarm

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
)

// The figures in this file come from Linux's /proc, and are zero elsewhere.

// Load is how hard a machine worked during the sending period, on anything.
type Load struct {
	Cores int
	// Busy, Stolen and Total are in the kernel's ticks, over all cores. Stolen is a part of Busy.
	Busy, Stolen, Total int64
	// SocketDrops counts packets that found a socket's buffer full, those to killed phones too.
	SocketDrops int64
	// Late sums how long the Packets that had arrived waited for their nodes to take them.
	Late    time.Duration
	Packets int64
}

// readLoad returns the machine's counters since it booted.
func readLoad(use CoreUse) Load {
	var skip int64
	l := Load{Cores: runtime.NumCPU(), Busy: use.total() - use.Idle - use.DiskWait, Stolen: use.Stolen, Total: use.total()}
	scanProc("net/snmp", "Udp: ", &skip, &skip, &skip, &skip, &l.SocketDrops)
	return l
}

// CoreUse says what a machine's cores did, in the kernel's ticks. Stolen is the time that a virtual machine's host gave to others.
type CoreUse struct{ User, Kernel, DiskWait, Stolen, Idle int64 }

// tick is the kernel's unit in /proc/stat.
const tick = 10 * time.Millisecond

// readCoreUse returns the use since the machine booted.
func readCoreUse() CoreUse {
	var user, nice, system, idle, wait, irq, soft, stolen int64
	scanProc("stat", "cpu ", &user, &nice, &system, &idle, &wait, &irq, &soft, &stolen)
	return CoreUse{user + nice, system + irq + soft, wait, stolen, idle}
}

func (u CoreUse) total() int64 { return u.User + u.Kernel + u.DiskWait + u.Stolen + u.Idle }

// plus returns the sum of u and so many times v.
func (u CoreUse) plus(times int64, v CoreUse) CoreUse {
	return CoreUse{u.User + times*v.User, u.Kernel + times*v.Kernel, u.DiskWait + times*v.DiskWait, u.Stolen + times*v.Stolen, u.Idle + times*v.Idle}
}

// addChange adds what the counters gained between two readings.
func (l *Load) addChange(from, to Load) {
	l.Cores = to.Cores
	l.Busy += to.Busy - from.Busy
	l.Stolen += to.Stolen - from.Stolen
	l.Total += to.Total - from.Total
	l.SocketDrops += to.SocketDrops - from.SocketDrops
}

func (l Load) stolenPercent() float64 { return 100 * float64(l.Stolen) / float64(max(1, l.Total)) }

// lateMS is the mean time that a packet waited for its node.
func (l Load) lateMS() float64 { return 1000 * l.Late.Seconds() / float64(max(1, l.Packets)) }

// peakMemory returns the most bytes that a running process has had resident. The figure that wait
// returns will not do: it starts from the parent's.
func peakMemory(pid int) int64 {
	var kib int64
	scanProc(fmt.Sprint(pid, "/status"), "VmHWM:", &kib)
	return kib << 10
}

// scanProc reads the numbers of the last line of a file that starts with prefix.
func scanProc(name, prefix string, into ...any) {
	data, _ := os.ReadFile("/proc/" + name)
	for line := range strings.Lines(string(data)) {
		if rest, ok := strings.CutPrefix(line, prefix); ok {
			_, _ = fmt.Sscan(rest, into...)
		}
	}
}

// Spread is a figure's median and worst value over the machines.
type Spread struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

func spreadOf(notes []Notes, figure func(Load) float64) Spread {
	var all []float64
	for _, n := range notes {
		all = append(all, figure(n.Load))
	}
	slices.Sort(all)
	return Spread{all[len(all)/2], all[len(all)-1]}
}

// Machines is the part of a report that tells how crowded the test machines were.
type Machines struct {
	Count      int    `json:"count"`
	Cores      int    `json:"cores"`
	CPUPercent Spread `json:"cpu_percent"`
	// PacketLateMS is the mean time by which a machine lengthened each hop.
	PacketLateMS Spread `json:"packet_late_ms"`
	SocketDrops  Spread `json:"socket_drops"`
}

func machinesOf(notes []Notes) Machines {
	m := Machines{
		Count:        len(notes),
		CPUPercent:   spreadOf(notes, func(l Load) float64 { return 100 * float64(l.Busy) / float64(max(1, l.Total)) }),
		PacketLateMS: spreadOf(notes, Load.lateMS),
		SocketDrops:  spreadOf(notes, func(l Load) float64 { return float64(l.SocketDrops) }),
	}
	for _, n := range notes {
		m.Cores += n.Load.Cores
	}
	return m
}

func (m Machines) String() string {
	return fmt.Sprintf("%d with %d cores in all, %.0f%% busy (worst %.0f%%), each packet %.1f ms late (worst %.1f ms)",
		m.Count, m.Cores, m.CPUPercent.Median, m.CPUPercent.Max, m.PacketLateMS.Median, m.PacketLateMS.Max)
}
