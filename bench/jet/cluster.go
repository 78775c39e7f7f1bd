// Package jet puts the load of package wakes on three NATS JetStream servers, with three replicas and TLS.
package jet

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"kestrel.example/skein/lab/wakes"
)

const (
	replicas = 3
	// routeOffset is how far above its clients' port a server listens for the others.
	routeOffset = 100
	serverName  = "nats.test"

	// TLS comes first, which saves a round trip. Phones show a shared token, which costs less than any proof of a key.
	configuration = `server_name: s%[1]d
listen: "%[2]v"
authorization { token: %[7]q, timeout: 20 }
tls { cert_file: %[5]q, key_file: %[5]q, handshake_first: true, curve_preferences: ["X25519"], timeout: 20 }
jetstream { store_dir: %[6]q, sync_interval: %[8]q }
cluster { name: c, listen: "%[3]v", routes: [%[4]s], no_advertise: true, tls { cert_file: %[5]q, key_file: %[5]q, ca_file: %[5]q } }
`
)

// Cluster is three servers.
type Cluster struct {
	*wakes.Servers
	token string
	tls   *tls.Config
}

// Serve runs one server from a configuration file, until ctx ends.
func Serve(ctx context.Context, file string) error {
	options, err := server.ProcessConfigFile(file)
	if err != nil {
		return err
	}
	s, err := server.NewServer(options)
	if err != nil {
		return err
	}
	s.Start()
	fmt.Println("started")
	<-ctx.Done()
	return nil
}

// Start runs three commands that call Serve with one more argument. With synced, a server syncs each message before it answers, as a
// keeper does. The caller must call Stop, also after an error.
func Start(ctx context.Context, command []string, dir string, network wakes.Network, synced bool) (*Cluster, error) {
	c, certificate := &Cluster{Servers: &wakes.Servers{Network: network}, token: rand.Text()}, filepath.Join(dir, "server.pem")
	var routes []string
	route := func(i int) netip.AddrPort { return netip.AddrPortFrom(c.Addr(i).Addr(), c.Addr(i).Port()+routeOffset) }
	for i := range replicas {
		routes = append(routes, fmt.Sprintf(`"nats://%v"`, route(i)))
	}
	interval := "2m"
	if synced {
		interval = "always"
	}
	err := c.certify(certificate)
	for i := 0; i < replicas && err == nil; i++ {
		store := filepath.Join(dir, fmt.Sprint("s", i))
		text := fmt.Sprintf(configuration, i, c.Addr(i), route(i), strings.Join(routes, ","), certificate, store, c.token, interval)
		if err = os.WriteFile(store+".conf", []byte(text), 0o600); err == nil {
			err = c.Launch(i, exec.CommandContext(ctx, command[0], append(command[1:], store+".conf")...)) //nolint:gosec // it is this program
		}
	}
	return c, err
}

// certify writes one self-signed certificate and its key. P-256 is the cheapest for a server to sign with.
func (c *Cluster) certify(file string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{DNSNames: []string{serverName}, NotAfter: time.Now().Add(24 * time.Hour)}
	for i := range replicas {
		template.IPAddresses = append(template.IPAddresses, c.Addr(i).Addr().AsSlice())
	}
	public, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: public}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: serverName, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}}
	c.tls.RootCAs.AppendCertsFromPEM(text)
	return errors.Join(err, keyErr, os.WriteFile(file, text, 0o600))
}
