// A real OpenID provider on loopback. Its arguments are the console's address and a JSON file of each user's groups,
// which it reads anew for every request. It takes any password, and prints its issuer once it listens.

import {generateKeyPairSync} from 'node:crypto';
import {once} from 'node:events';
import {readFileSync} from 'node:fs';
import {createServer} from 'node:http';
import process from 'node:process';
import Provider from 'oidc-provider';

const [redirect, usersFile] = process.argv.slice(2);
const server = createServer().listen(0, '127.255.0.2');
await once(server, 'listening');
const issuer = `http://127.255.0.2:${server.address().port}`;

const provider = new Provider(issuer, {
  clients: [{client_id: 'tercet', client_secret: 'for-the-test', redirect_uris: [redirect], grant_types: ['authorization_code', 'refresh_token']}],
  jwks: {keys: [generateKeyPairSync('rsa', {modulusLength: 2048}).privateKey.export({format: 'jwk'})]},
  claims: {openid: ['sub'], profile: ['preferred_username', 'groups']},
  conformIdTokenClaims: false,
  issueRefreshToken: () => true,
  findAccount(_, name) {
    const groups = JSON.parse(readFileSync(usersFile, 'utf8'))[name];
    return groups && {accountId: name, claims: () => ({sub: name, preferred_username: `${name}@example.com`, groups})};
  },
});
// Its pages would fetch a font from the internet.
provider.use((context, next) => {
  context.set('Content-Security-Policy', "default-src 'self' 'unsafe-inline'");
  return next();
});
server.on('request', provider.callback());
console.log(`issuer ${issuer} is up`);
