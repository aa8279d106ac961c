import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;

/** Sends the changes on stdin to table feature, with the definition that it had at the start. The argument is an ingest address. */
public final class StaleWriter {
    public static void main(String[] arguments) {
        try (IngestClient client = IngestClient.connect(List.of(arguments[0]));
                SourceWriter writer = client.openSource("shard")) {
            TableSchema table = client.getTable("feature");
            System.out.println("opened");
            for (Scanner input = new Scanner(System.in); input.hasNext(); ) {
                switch (input.next()) {
                    case "begin" -> writer.beginTransaction(input.nextLong(), input.nextLong());
                    case "insert" -> writer.insert(parseRow(table, input.next()));
                    case "update" -> writer.update(parseRow(table, input.next()), parseRow(table, input.next()));
                    case "delete" -> writer.delete(parseRow(table, input.next()));
                    case "commit" -> writer.commit();
                    case "heartbeat" -> writer.heartbeat(input.nextLong());
                    default -> throw new IllegalArgumentException("unknown operation");
                }
            }
            System.out.println(writer.awaitSaved(Duration.ofSeconds(120)) ? "saved" : "timeout");
        }
    }

    private static ChangeRow parseRow(TableSchema table, String text) {
        ChangeRow row = new ChangeRow(table);
        String[] values = text.split(",");
        for (int index = 0; index < values.length; index++) {
            row.setText(index, values[index]);
        }
        return row;
    }
}
