# One of the three replicas of shard 0. docs/deployment.md has the steps.
# A record names a replica by its IP address, so each one runs in the network of a fixed node.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ledger-0-a
spec:
  serviceName: ledger
  replicas: 1
  selector:
    matchLabels: {app: ledger, shard: "0", replica: a}
  template:
    metadata:
      labels: {app: ledger, shard: "0", replica: a}
    spec:
      hostNetwork: true
      nodeSelector: {kubernetes.io/hostname: node-a}
      # After SIGTERM a replica waits until its shard can spare it.
      terminationGracePeriodSeconds: 86400
      containers:
        - name: ledger
          image: ledger # An image with the crpc Debian package.
          command: [crpc-ledger, serve, "--listen=$(NODE_IP):7400", "--http-listen=$(NODE_IP):7400",
                    "--store=etcd:10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379", --service=ledger, --threads=4,
                    --key-file=/keys/replica.keys, --operators=operator, --data-directory=/data/replica]
          env:
            - name: NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
          readinessProbe: {httpGet: {path: /readyz, port: 7400}, periodSeconds: 2}
          # A replica opens its port once it has reached the store and checked its log.
          startupProbe: {httpGet: {path: /healthz, port: 7400}, periodSeconds: 2, failureThreshold: 900}
          livenessProbe:
            httpGet: {path: /healthz, port: 7400}
            failureThreshold: 6
            terminationGracePeriodSeconds: 60 # A stuck replica may never finish its handover.
          volumeMounts:
            - {name: keys, mountPath: /keys, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: keys, secret: {secretName: ledger-keys}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 20Gi}}}
---
# One for each shard.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ledger-0
spec:
  minAvailable: 2
  selector:
    matchLabels: {app: ledger, shard: "0"}
