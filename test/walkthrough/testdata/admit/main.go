// Command admit submits request.json and a drafted change. A test builds it as a module of its own.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func main() {
	if err := submitChanges(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func submitChanges(ctx context.Context) error {
	archive, openErr := client.Open(os.Getenv("MIRRORMESH_ARCHIVE"), client.Options{})
	adminKey, adminErr := client.LoadKey("admin.key")
	operatorKey, operatorErr := client.LoadKey("operator.key")
	data, readErr := os.ReadFile("request.json")
	var request client.MembershipChange
	err := errors.Join(openErr, adminErr, operatorErr, readErr, json.Unmarshal(data, &request))
	if err != nil {
		return err
	}
	drafted, err := archive.DraftMembershipChange(ctx, client.MembershipEdit{Kind: client.EditAddPublisher, Keys: []client.PublicKey{operatorKey.Public()}})
	if err != nil {
		return err
	}
	for _, change := range []client.MembershipChange{drafted, request} {
		if _, err := archive.ChangeMembership(ctx, archive.SignMembershipChange(change, adminKey, operatorKey)); err != nil {
			return err
		}
	}
	fmt.Print(operatorKey.Public())
	return archive.Close()
}
