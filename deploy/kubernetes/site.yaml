# One site, Oslo, with the nodes oslo-1 to oslo-3 of ../five-sites.json. It needs Kubernetes 1.31 or later.
# No real Kubernetes has run this; see docs/containers.md. Adapt the image, the sizes and the storage class, and first run:
#   kubectl create configmap tercet --from-file=cluster.json
#   kubectl create secret generic tercet --from-file=secrets/{ca.pem,token.pub,oslo-{1,2,3}.{pem,key}}
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: oslo}
spec:
  serviceName: oslo
  replicas: 3
  ordinals: {start: 1}
  # No node is ready until most voters are up.
  podManagementPolicy: Parallel
  # A ready pod does not show that redundancy is whole.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tercet}
  template:
    metadata:
      labels: {app: tercet}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tercet}
      containers:
        - name: node
          image: registry.example.com/tercet:0.4.0
          args: [node, "--name=$(NODE)", --listen-all, --config=/config/cluster.json, --secrets=/secrets, --data=/var/lib/tercet/data]
          env:
            - name: NODE
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          readinessProbe:
            httpGet: {path: /readyz, port: 7100, scheme: HTTPS}
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/tercet}
            - {name: config, mountPath: /config}
            - {name: secrets, mountPath: /secrets}
            - {name: tmp, mountPath: /tmp}
            - {name: shm, mountPath: /dev/shm}
      volumes:
        - {name: config, configMap: {name: tercet}}
        # The mode is 0440.
        - {name: secrets, secret: {secretName: tercet, defaultMode: 288}}
        - {name: tmp, emptyDir: {}}
        # A voter tells a restart of its process from one of its machine by a file here.
        - {name: shm, hostPath: {path: /dev/shm, type: Directory}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: local-ssd
        resources:
          requests: {storage: 1Ti}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: oslo}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tercet}
---
# For clients. Give its name to `tercet certs --alias`.
apiVersion: v1
kind: Service
metadata: {name: oslo}
spec:
  clusterIP: None
  selector: {app: tercet}
  ports: [{name: https, port: 7100}]
---
# Each node's `host` must resolve to its service's address. Limit the source ranges to the sites and their clients.
apiVersion: v1
kind: Service
metadata: {name: oslo-1}
spec:
  type: LoadBalancer
  loadBalancerSourceRanges: [10.0.0.0/8]
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: oslo-1}
  ports:
    - {name: calls, port: 7000}
    - {name: bookie, port: 7001}
    - {name: registry, port: 7002}
    - {name: quorum, port: 7003}
    - {name: election, port: 7004}
    - {name: tunnel, port: 7005}
    - {name: https, port: 7100}
---
apiVersion: v1
kind: Service
metadata: {name: oslo-2}
spec:
  type: LoadBalancer
  loadBalancerSourceRanges: [10.0.0.0/8]
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: oslo-2}
  ports:
    - {name: calls, port: 7000}
    - {name: bookie, port: 7001}
    - {name: registry, port: 7002}
    - {name: quorum, port: 7003}
    - {name: election, port: 7004}
    - {name: tunnel, port: 7005}
    - {name: https, port: 7100}
---
apiVersion: v1
kind: Service
metadata: {name: oslo-3}
spec:
  type: LoadBalancer
  loadBalancerSourceRanges: [10.0.0.0/8]
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: oslo-3}
  ports:
    - {name: calls, port: 7000}
    - {name: bookie, port: 7001}
    - {name: registry, port: 7002}
    - {name: quorum, port: 7003}
    - {name: election, port: 7004}
    - {name: tunnel, port: 7005}
    - {name: https, port: 7100}
