package api

import (
	"cmp"
	"crypto"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/auth"
)

// jwtVerifier accepts the tokens of an outside issuer, beside the members' own.
type jwtVerifier struct {
	method string
	key    any
}

// newJWTVerifier parses the value of --auth-token. It returns nil for etcd's default.
func newJWTVerifier(text string) (*jwtVerifier, error) {
	fields := strings.Split(text, ",")
	if text == "" || text == "simple" {
		return nil, nil
	} else if fields[0] != "jwt" {
		return nil, fmt.Errorf("the type must be simple or jwt, not %q", fields[0])
	}
	options := map[string]string{}
	for _, field := range fields[1:] {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "sign-method", "pub-key", "priv-key":
			options[name] = value
		case "ttl":
			return nil, fmt.Errorf("ttl=%s has no effect: --auth-token-ttl sets that of the members' tokens", value)
		default:
			return nil, fmt.Errorf("the option %q is not sign-method, pub-key or priv-key", name)
		}
	}
	content, err := os.ReadFile(cmp.Or(options["pub-key"], options["priv-key"]))
	if err != nil {
		return nil, fmt.Errorf("read pub-key or priv-key: %w", err)
	}
	v := &jwtVerifier{method: options["sign-method"]}
	switch isPublic := options["pub-key"] != ""; jwt.GetSigningMethod(v.method).(type) {
	case *jwt.SigningMethodRSA, *jwt.SigningMethodRSAPSS:
		v.key, err = parseVerificationKey(content, isPublic, jwt.ParseRSAPublicKeyFromPEM, jwt.ParseRSAPrivateKeyFromPEM)
	case *jwt.SigningMethodECDSA:
		v.key, err = parseVerificationKey(content, isPublic, jwt.ParseECPublicKeyFromPEM, jwt.ParseECPrivateKeyFromPEM)
	case *jwt.SigningMethodEd25519:
		v.key, err = parseVerificationKey(content, isPublic, jwt.ParseEdPublicKeyFromPEM, jwt.ParseEdPrivateKeyFromPEM)
	case *jwt.SigningMethodHMAC:
		if v.key = content; isPublic || len(content) == 0 {
			err = fmt.Errorf("sign-method %s needs a secret in priv-key, and no pub-key", v.method)
		}
	default:
		err = fmt.Errorf("sign-method must be one such as RS256, PS256, ES256, EdDSA or HS256, not %q", v.method)
	}
	return v, err
}

func parseVerificationKey[Public, Private any](content []byte, isPublic bool, parsePublic func([]byte) (Public, error), parsePrivate func([]byte) (Private, error)) (any, error) {
	if isPublic {
		return parsePublic(content)
	}
	private, err := parsePrivate(content)
	if err != nil {
		return nil, err
	}
	return any(private).(crypto.Signer).Public(), nil
}

// isJWT relies on the alphabet of the members' own tokens, which has no dot.
func isJWT(token string) bool { return strings.Contains(token, ".") }

// verifyToken requires an expiry, because no rotation of keys ends an outside token.
func (v *jwtVerifier) verifyToken(token string, authState *auth.State, now time.Time) (identity auth.Identity, expiresAt time.Time, err error) {
	var claims struct {
		jwt.RegisteredClaims
		User string `json:"username"`
		// Revision is ignored unless it is a number.
		Revision any `json:"revision"`
	}
	if _, err := jwt.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return v.key, nil },
		jwt.WithValidMethods([]string{v.method}), jwt.WithExpirationRequired(), jwt.WithTimeFunc(func() time.Time { return now }),
	); err != nil || claims.User == "" {
		return auth.Identity{}, time.Time{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	verified := auth.OutsideClaims{User: claims.User}
	if revision, _ := claims.Revision.(float64); revision > 0 && revision < math.MaxInt64 {
		verified.Revision = uint64(revision)
	}
	if claims.IssuedAt != nil {
		verified.IssuedAt = claims.IssuedAt.Time
	}
	identity, err = authState.VerifyOutsideClaims(verified)
	return identity, claims.ExpiresAt.Time, err
}
