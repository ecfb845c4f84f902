package dev.tercet.bookkeeper;

import java.util.Optional;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.auth.AuthenticationProvider;

/** Checks the {@link Password} of a voter's clients. Public only because ZooKeeper makes it by name. */
public final class RegistryAuthentication implements AuthenticationProvider {
    static final String SCHEME = "tercet";

    /** ZooKeeper has one provider for the whole process, and passes it no settings. */
    private static volatile Optional<Password> expected = Optional.empty();

    static void expect(Optional<Password> password) {
        expected = password;
    }

    @Override
    public String getScheme() {
        return SCHEME;
    }

    @Override
    public Code handleAuthentication(ServerCnxn connection, byte[] token) {
        if (expected.filter(password -> password.matches(token)).isEmpty()) {
            return Code.AUTHFAILED;
        }
        connection.addAuthInfo(new Id(SCHEME, "node"));
        return Code.OK;
    }

    @Override
    public boolean matches(String id, String aclExpression) {
        return id.equals(aclExpression);
    }

    @Override
    public boolean isAuthenticated() {
        return true;
    }

    @Override
    public boolean isValid(String id) {
        return true;
    }
}
