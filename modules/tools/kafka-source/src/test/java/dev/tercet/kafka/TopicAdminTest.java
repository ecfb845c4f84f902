package dev.tercet.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.DescribeTransactionsResult;
import org.apache.kafka.clients.admin.ListTopicsResult;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.admin.internals.CoordinatorKey;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class TopicAdminTest {
    @Test
    void aUserWhoMayNotReadTheBrokersSettingsTriesTransactions() throws Exception {
        var cluster = DescribeClusterResult.class.getDeclaredConstructors()[0];
        var topics = ListTopicsResult.class.getDeclaredConstructors()[0];
        cluster.setAccessible(true);
        topics.setAccessible(true);
        KafkaFutureImpl<Config> denied = new KafkaFutureImpl<>();
        denied.completeExceptionally(new ClusterAuthorizationException("no"));
        Admin brokers = (Admin) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Admin.class}, (_, method, _) -> switch (method.getName()) {
                    case "describeCluster" ->
                        cluster.newInstance(
                                KafkaFuture.completedFuture(List.of(new Node(1, "127.0.0.1", 1))), null, null, null);
                    case "listTopics" -> topics.newInstance(KafkaFuture.completedFuture(Map.of()));
                    default ->
                        new DescribeConfigsResult(
                                Map.of(new ConfigResource(ConfigResource.Type.BROKER, "1"), denied)) {};
                });

        assertThat(new TopicAdmin(brokers, "counts").mayHaveTransactions()).isTrue();
    }

    @Test
    void itWaitsUntilTheLastTransactionHasItsMarkers() throws Exception {
        Deque<TransactionState> states = new ArrayDeque<>(List.of(
                TransactionState.PREPARE_COMMIT, TransactionState.PREPARE_COMMIT, TransactionState.COMPLETE_COMMIT));
        // Kafka offers no public way to make this reply.
        var reply = DescribeTransactionsResult.class.getDeclaredConstructor(Map.class);
        reply.setAccessible(true);
        Admin brokers =
                (Admin) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Admin.class}, (_, _, _) -> {
                    var description = new TransactionDescription(
                            1, states.removeFirst(), 1, 0, 0, OptionalLong.empty(), Set.of());
                    return reply.newInstance(Map.of(
                            CoordinatorKey.byTransactionalId("writer"), KafkaFuture.completedFuture(description)));
                });

        new TopicAdmin(brokers, "counts").awaitMarkers("writer");

        assertThat(states).as("the states that it has not waited for").isEmpty();
    }
}
