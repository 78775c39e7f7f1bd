package fallback

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/link"
	"kestrel.example/skein/tunnel"
)

func TestAKeeperShowsItsKeyOrAnAuthoritysWord(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	own, err := tunnel.KeeperCertificate(key)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		shown         []tls.Certificate
		listed        wire.Key
		at            string
		trusted, want bool
	}{
		"its key":           {[]tls.Certificate{own}, wire.KeyOf(key), "127.0.0.1:1", false, true},
		"another key":       {[]tls.Certificate{own}, wire.Key{1}, "127.0.0.1:1", false, false},
		"signed":            {nil, wire.KeyOf(key), "127.0.0.1:1", true, true},
		"signed for others": {nil, wire.KeyOf(key), "192.0.2.1:1", true, false},
		"signed by nobody":  {nil, wire.KeyOf(key), "127.0.0.1:1", false, false},
	} {
		server, roots := httptest.NewUnstartedServer(nil), x509.NewCertPool()
		server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: c.shown}, log.New(io.Discard, "", 0)
		if server.StartTLS(); c.trusted {
			roots.AddCert(server.Certificate())
		}
		w, keeper := New(nil, Config{Roots: roots}), Server{Key: c.listed, Addrs: []netip.AddrPort{netip.MustParseAddrPort(c.at)}}
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), w.tlsConfig(keeper))
		if (err == nil) != (c.want || c.shown != nil) { // another keeper's tunnel opens, but is not believed to be this one's
			t.Errorf("%s: the handshake gives %v", name, err)
		}
		if err == nil {
			err = w.verify(keeper, conn.ConnectionState())
			conn.Close()
		}
		if server.Close(); (err == nil) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAKeeperAnswersNoStrangersProbe(t *testing.T) {
	for key, want := range map[wire.Key]bool{{7}: true, {}: false} {
		token{1}.probe([]Server{{Key: key, Addrs: make([]netip.AddrPort, 1)}}, func(_ netip.AddrPort, probe []byte) {
			if answer := Answer(probe, wire.Key{7}); (token{1}).answeredBy(answer) != want || len(answer) > len(probe) {
				t.Errorf("the probe %x got %x", probe, answer)
			}
		})
	}
}

func TestOneServersAnswerExcusesTheOthersForAWhile(t *testing.T) {
	var s silence
	s.heard([]byte{byte(link.KindRoster)})
	now := mono.Time(0)
	for ; !s.sent(now, []byte{byte(link.KindRegister)}); now = now.Add(time.Second) {
		s.heard([]byte{byte(link.KindData)})
	}
	if want := serverProof + 2*time.Second; now.Sub(0) != want {
		t.Errorf("the way is in doubt after %v, want %v", now.Sub(0), want)
	}
}

func TestOnlyRepeatedTriesRaiseDoubt(t *testing.T) {
	data, register, roster := []byte{byte(link.KindData)}, []byte{byte(link.KindRegister)}, []byte{byte(link.KindRoster)}
	for name, c := range map[string]struct {
		sent, heard []byte
		every       time.Duration
		want        bool
	}{
		"silence":             {data, nil, time.Second, true},
		"one burst":           {data, nil, time.Millisecond, false},
		"answers":             {data, data, time.Second, false},
		"a server answers":    {register, roster, time.Second, false},
		"only members answer": {register, data, time.Second, true},
	} {
		var s silence
		doubted := false
		for i := range 10 {
			if doubted = s.sent(mono.Time(i)*mono.Time(c.every), c.sent) || doubted; c.heard != nil {
				s.heard(c.heard)
			}
		}
		if doubted != c.want {
			t.Errorf("%s: doubted is %t", name, doubted)
		}
	}
}
