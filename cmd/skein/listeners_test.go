package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/tunnel"
)

func TestHeldConnectionsShutNobodyOutOfTheTunnelServer(t *testing.T) {
	reserved := Must(net.Listen("tcp", Loopback))
	Check(reserved.Close())
	address := reserved.Addr().String()
	_, stop, err := tunnelFlags{Tunnel: address, TunnelPlain: true}.serveTunnel(nil, "")
	Check(err)
	defer stop()
	for range 4200 {
		defer Must(net.Dial("tcp", address)).Close()
	}
	response := Must(http.Get("http://" + address + tunnel.Path))
	defer response.Body.Close()
	if response.StatusCode != http.StatusUpgradeRequired {
		t.Errorf("a further client got %s", response.Status)
	}
}

func TestALocalFleetGivesItsPassToNoOtherHost(t *testing.T) {
	site := t.TempDir()
	Check(os.WriteFile(filepath.Join(site, "index.html"), nil, 0o600))
	line, stop, err := webFlags{Web: site, HTTP: Loopback}.serveWeb(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7400}, "pass")
	Check(err)
	defer stop()
	for host, want := range map[string]int{"127.0.0.1:7410": 200, "localhost": 200, "[::1]:7410": 200, "rebound.example:7410": 421, "localhost.example": 421} {
		request := httptest.NewRequest(http.MethodGet, strings.Fields(line)[2]+"/config.json", nil)
		request.RequestURI, request.Host = "", host
		response := Must(http.DefaultClient.Do(request))
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("a request for %s got %s", host, response.Status)
		}
	}
}
