package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/adminpb"
)

func newRotateKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-keys",
		Short: "Replace the CA of the peer links and the key that signs tokens",
		Long: "Replace the CA of the peer links and the key that signs tokens, while the cluster serves. Both are in the\n" +
			"bucket, so run this after you have revoked a leaked credential of the bucket. Clients log in again.\n" +
			"It cannot replace the key of an outside issuer (--auth-token jwt), whose tokens stay valid.\n" +
			"With authentication on, this needs the root role.",
		Args: cobra.NoArgs,
	}
	connection := addClientFlags(command.Flags(), []string{"127.0.0.1:2379"}, "client `URLs` of members")
	connection.requiresCurrentMember = true
	request := &adminpb.RotateKeysRequest{}
	command.Flags().BoolVar(&request.AllowUnconditionalPut, "allow-unconditional-put", false,
		"rotate on a store that does not enforce If-Match; a delayed PUT can then overwrite a later cluster under the same prefix")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := connection.connectToResponding(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		response, err := adminpb.NewAdminClient(client.ActiveConnection()).RotateKeys(command.Context(), request)
		if status.Code(err) == codes.FailedPrecondition {
			return err
		} else if err != nil {
			return fmt.Errorf("%w (one or both keys may be replaced already; it is safe to run the command again)", err)
		}
		message := "Replaced the peer CA. There is no token key, because authentication is disabled."
		if response.TokenKeyReplaced {
			message = "Replaced the peer CA and the token key. If members have --auth-token jwt, outside tokens stay valid until you replace that key too."
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
		return err
	}
	return command
}
