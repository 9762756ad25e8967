package dev.spillway.simulator.environment;

import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection: frames are delayed but stay in order. A killed process closes its
 * ends; a power loss leaves the other end open and silent.
 */
public final class SimulatedConnection implements Connection {
  private final VirtualTime time;
  private final SimulatedNetwork network;
  private final Side side;
  private SimulatedConnection peer = this;
  private @Nullable ConnectionListener listener;
  private long lastDeliveryNanos;
  private boolean isClosed;

  /** A process, the thread of its listener, and the factory of that listener. */
  public record Side(
      SimulatedProcess process,
      Scheduler scheduler,
      Function<Connection, ConnectionListener> listenerFactory) {}

  private SimulatedConnection(VirtualTime time, SimulatedNetwork network, Side side) {
    this.time = time;
    this.network = network;
    this.side = side;
  }

  /** Returns the client's end. If the server has exited, the client gets {@code onClose}. */
  public static Connection connect(
      VirtualTime time, SimulatedNetwork network, Side client, Side server) {
    SimulatedConnection clientEnd = new SimulatedConnection(time, network, client);
    SimulatedConnection serverEnd = new SimulatedConnection(time, network, server);
    clientEnd.peer = serverEnd;
    serverEnd.peer = clientEnd;
    if (server.process.isAlive()) {
      serverEnd.closeOnKill();
      clientEnd.transmit(() -> serverEnd.listener = server.listenerFactory.apply(serverEnd));
    } else {
      serverEnd.transmit(clientEnd::notifyClosed);
    }
    clientEnd.open();
    return clientEnd;
  }

  @Override
  public void send(ByteBuffer... parts) {
    if (!isClosed && side.process.isAlive()) {
      byte[] frame = SimulatedNetwork.concatenate(parts);
      time.addToFingerprint(frame.length);
      side.process.getTraffic().addMessage("CONNECTIONS_OUT", frame.length);
      transmit(() -> peer.receive(frame));
    }
  }

  @Override
  public void close() {
    if (!isClosed && side.process.isAlive()) {
      isClosed = true;
      side.scheduler.execute(this::notifyClosed);
      transmit(peer::notifyClosed);
    }
  }

  private void open() {
    closeOnKill();
    listener = side.listenerFactory.apply(this);
  }

  private void closeOnKill() {
    side.process.addExitListener(
        isPowerLoss -> {
          if (!isPowerLoss && !isClosed) {
            transmit(peer::notifyClosed);
          }
        });
  }

  /** Runs {@code action} on the peer's thread, after everything transmitted earlier. */
  private void transmit(Runnable action) {
    long nowNanos = time.getNowNanos();
    long delayNanos = network.sampleDelayNanos(side.process.getHost(), peer.side.process.getHost());
    lastDeliveryNanos = Math.max(lastDeliveryNanos, nowNanos + delayNanos);
    time.schedule(lastDeliveryNanos - nowNanos, () -> peer.side.scheduler.execute(action));
  }

  private void receive(byte[] frame) {
    if (!isClosed && listener != null) {
      side.process.getTraffic().addMessage("CONNECTIONS_IN", frame.length);
      listener.onMessage(ByteBuffer.wrap(frame));
    }
  }

  private void notifyClosed() {
    isClosed = true;
    ConnectionListener closedListener = listener;
    listener = null;
    if (closedListener != null) {
      closedListener.onClose();
    }
  }
}
