package tunnel

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"time"

	"kestrel.example/skein/internal/net/websock"
)

// Listen is [net.Listen] on TCP, with small send buffers: a stream that blocks then drops packets, and delays few.
func Listen(address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return bounded{listener}, nil
}

type bounded struct{ net.Listener }

func (b bounded) Accept() (net.Conn, error) {
	conn, err := b.Listener.Accept()
	websock.Bound(conn)
	return conn, err
}

// KeeperCertificate returns a certificate for a keeper's own key. Members know that from the fleet's list, so it needs no authority.
func KeeperCertificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "Skein keeper"}, NotBefore: time.Now(), NotAfter: time.Now().AddDate(100, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}
