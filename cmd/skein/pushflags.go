package main

import (
	"errors"
	"fmt"

	"kestrel.example/skein/internal/proto/feed/push"
	"kestrel.example/skein/webpush"
)

// pushFlags say where a keeper may post pushes. It posts nowhere else.
type pushFlags struct {
	PushGateway   string   `placeholder:"URL" help:"Push to the endpoints under this URL, at a gateway of your own."`
	PushTokenFile string   `type:"existingfile" placeholder:"FILE" help:"A bearer token for the push gateway. No push service gets it."`
	PushService   []string `placeholder:"URL" help:"Push to the endpoints under these URLs, at browsers' and phones' own services. A host may begin with *. for its subdomains."`
	VapidKeyFile  string   `type:"existingfile" placeholder:"FILE" help:"The fleet's key for those services, from skein fleet vapid."`
	VapidContact  string   `placeholder:"URL" help:"Where those services can reach you, such as mailto:ops@example.org."`
	PushParam     []string `placeholder:"NAME" help:"Keep these query parameters of an endpoint, besides up, unifiedpush, auth and token. All others are left out, since members choose their endpoints."`
}

// gateway returns all that the flags list, or nil.
func (f *pushFlags) gateway() (push.Gateway, error) {
	all, err := f.services()
	if err != nil {
		return nil, err
	}
	var token string
	if f.PushTokenFile != "" {
		if token, err = readText(f.PushTokenFile); err != nil {
			return nil, fmt.Errorf("--push-token-file: %w", err)
		}
	}
	if f.PushGateway != "" {
		own, err := webpush.NewGateway(f.PushGateway, token, f.PushParam...)
		if err != nil {
			return nil, err
		}
		all = append(webpush.Gateways{own}, all...)
	}
	if len(all) == 0 {
		return nil, nil
	}
	return all, nil
}

func (f *pushFlags) services() (all webpush.Gateways, err error) {
	if len(f.PushService) == 0 && f.VapidKeyFile == "" && f.VapidContact == "" {
		return nil, nil
	}
	if len(f.PushService) == 0 || f.VapidKeyFile == "" || f.VapidContact == "" {
		return nil, errors.New("--push-service, --vapid-key-file and --vapid-contact need each other")
	}
	key, err := readText(f.VapidKeyFile)
	if err != nil {
		return nil, fmt.Errorf("--vapid-key-file: %w", err)
	}
	vapid, err := webpush.NewVAPID(key, f.VapidContact)
	if err != nil {
		return nil, err
	}
	for _, address := range f.PushService {
		service, err := webpush.NewService(address, vapid, f.PushParam...)
		if err != nil {
			return nil, err
		}
		all = append(all, service)
	}
	return all, nil
}
